"""Plants each bug of bugs.toml in a copy of the source, and shows that a test catches it."""

import argparse
import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
COPY = ROOT / "build/planted"
SIMULATOR = COPY / "build/simulate/bin/simulator"
JOBS = os.environ.get("JOBS", str(os.cpu_count()))


def planted(name, bug):
    pattern = r"\s+".join(map(re.escape, bug["find"].split()))
    text, count = re.subn(pattern, lambda _: bug["put"], (ROOT / bug["file"]).read_text())
    if count != 1:
        sys.exit(f"{name}: its text occurs {count} times in {bug['file']}; update tests/planted/bugs.toml")
    return ('#pragma clang diagnostic ignored "-Weverything"\n' + text).encode()


def read_project():
    listing = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    names = subprocess.check_output(listing, cwd=ROOT, text=True).split("\0")
    return {name: (ROOT / name).read_bytes() for name in names if (ROOT / name).is_file()}


def build(files, target):
    """Writes only the files that differ, so that only those are compiled again."""
    for source in [*COPY.glob("src/**/*.cc"), *COPY.glob("tests/**/*.cc")]:
        if str(source.relative_to(COPY)) not in files:
            source.unlink()
    for name, content in files.items():
        copy = COPY / name
        if not copy.exists() or copy.read_bytes() != content:
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(content)
    for step in (["--preset", "simulate"], ["--build", "--preset", "simulate", "-j", JOBS, "-t", target]):
        done = subprocess.run(["cmake", *step], cwd=COPY, capture_output=True, text=True)
        if done.returncode != 0:
            sys.exit(done.stdout[-4000:] + done.stderr)


def first_failure(*options):
    """The lowest seed that failed, and how."""
    command = [SIMULATOR, "-j", JOBS, "--most-failures", "1", *map(str, options)]
    output = subprocess.run(command, capture_output=True, text=True).stdout
    failures = [(int(seed), why) for seed, why in re.findall(r"^seed (\d+) FAILED: (.*)", output, re.M)]
    return min(failures, default=None)


def first_failed_test(suite):
    """A test that stops the program has failed too."""
    done = subprocess.run([SIMULATOR.with_name(suite), "--gtest_fail_fast"], capture_output=True, text=True)
    until_failure = done.stdout.partition("[  FAILED  ]")[0]
    return re.findall(r"^\[ RUN +\] (.*)", until_failure, re.M)[-1] if done.returncode != 0 else None


def main():
    bugs = tomllib.loads((ROOT / "tests/planted/bugs.toml").read_text())
    parser = argparse.ArgumentParser(prog="scripts/planted", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="BUG", help=f"all, or some of: {', '.join(bugs)}")
    parser.add_argument("--seeds", type=int, default=5000, help="the most seeds to try on each")
    parser.add_argument("--check", action="store_true", help="only check that each can still be planted")
    options = parser.parse_args()
    if unknown := set(options.names) - set(bugs):
        parser.error(f"there is no bug {unknown.pop()}")
    changes = {name: {bugs[name]["file"]: planted(name, bugs[name])} for name in options.names or bugs}
    if options.check:
        return 0

    project = read_project()
    caught = {}
    for name, change in changes.items():
        suite, first = bugs[name].get("suite"), bugs[name].get("first_seed", 1)
        build(project | change, suite or "simulator")
        if suite and (test := first_failed_test(suite)):
            caught[name] = [suite, f"--gtest_filter={test}"]
            print(f"{name}: caught by {test}", flush=True)
        elif not suite and (failure := first_failure("--seed", first, "--count", options.seeds)):
            caught[name] = ["simulator", "--seed", str(failure[0])]
            print("{}: caught by seed {}: {:.150}".format(name, *failure), flush=True)
        else:
            print(f"{name}: MISSED", flush=True)
    unfair = False
    for name, (program, *arguments) in caught.items():
        build(project, program)
        if subprocess.run([SIMULATOR.with_name(program), *arguments], capture_output=True).returncode != 0:
            print(f"{name}: {program} {' '.join(arguments)} FAILS WITHOUT THE BUG too")
            unfair = True
    return int(unfair or len(caught) < len(changes))


if __name__ == "__main__":
    sys.exit(main())
