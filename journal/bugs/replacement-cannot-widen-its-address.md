# A replacement from loopback to all addresses failed without a way on

**Found by** a model tester of the clients. **State:** fixed, by a refusal that names the way on.

## How it showed

From `--listen 127.0.0.1:10809` to `--listen 0.0.0.0:10809`, `protect --replace` exited with "Address already in use" each time. The old splitter served on.

## Cause

The successor binds its listener while the old one is still open, and the two overlap.

## Options

| Option | |
| --- | --- |
| Bind after the handover | If that fails, nobody listens, and the old splitter has gone |
| `SO_REUSEPORT` | A splitter of an earlier release has not set it, and a second splitter started by mistake would share the port |
| **Name the cause, and the way through another port** | Built. Connected clients stay through both replacements |

## Test

`test_a_successor_is_told_that_its_predecessor_has_its_port` fails without the fix.
