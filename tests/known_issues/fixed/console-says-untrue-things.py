"""A token of 9,000 characters is pasted into the console's login. The console says that the node does not
answer, though it does.

Right: it says that this is no token. CONTROL=1 pastes 90 characters.
"""

import os

from case_lab import Lab, main
from console_lab import open_console


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab, open_console(lab) as console:
        console.wait(lambda: console.find("#token").is_displayed())
        pasted = "a" * (90 if os.environ.get("CONTROL") else 9000)
        console.browser.execute_script("arguments[0].value = arguments[1]", console.find("#token"), pasted)
        console.find("#token").send_keys("\n")
        console.wait(lambda: console.find("#problem").text)
        said = console.find("#problem").text
        return "does not answer" in said, f"the console says {said!r}"
