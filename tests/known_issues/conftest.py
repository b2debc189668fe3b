def pytest_addoption(parser):
    parser.addoption("--jobs", type=int, default=2, help="how many cases run at once, at most")
    parser.addoption("--budget", type=float, default=float("inf"), help="seconds for all cases together")
    parser.addoption("--fixed", action="store_true", help="run the cases of fixed bugs instead")


def pytest_collection_modifyitems(config, items):
    items[:] = [item for item in items if (item.originalname == "test_fixed") == config.getoption("fixed")]
