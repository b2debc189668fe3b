"""One node of three is down. Another restarts with a clock that is two hours fast, and somebody makes a token
through it in its first seconds. It deletes every token that its unchecked clock calls expired, for good.

Right: a token of one hour still works on the node whose clock is right. CONTROL=1 leaves the clock right.
"""

import os
import ssl
import time
import urllib.error
import urllib.request

from case_lab import Lab, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        fast, right, down = lab.nodes
        nodes = lab.processes("node")

        def ask(node, token):
            request = urllib.request.Request(
                f"{nodes[node]['url']}/api/v1/session", headers={"Authorization": f"Bearer {token}"}
            )
            for _ in range(100):
                try:
                    return urllib.request.urlopen(request, context=ssl._create_unverified_context()).status
                except urllib.error.HTTPError as error:
                    return error.code
                except urllib.error.URLError:  # It does not listen yet.
                    time.sleep(0.05)
            raise TimeoutError(node)

        token = lab.varve("token", "--valid", "1h").stdout.strip()
        assert ask(right, token) == 200
        lab.kill(fast, down)
        lab.set_clock(fast, 0 if os.environ.get("CONTROL") else 7200)
        lab.start(fast, env=lab.clock_env(fast))
        say(f"restarted, {fast} answers the token with {ask(fast, token)}, and {right} {ask(right, token)}")
        lab.varve("token", "--set", f"cluster.nodes={nodes[fast]['address']}")
        lab.set_clock(fast, 0)
        lab.start(down)
        time.sleep(4)
        answers = {node: ask(node, token) for node in lab.nodes}
        return (
            sum(code != 200 for code in answers.values()),
            f"with all nodes up and all clocks right: {answers}",
        )
