def pytest_addoption(parser):
    parser.addoption("--jobs", type=int, default=2, help="how many cases run at once, at most")
    parser.addoption("--budget", type=float, default=float("inf"), help="seconds for all cases together")
