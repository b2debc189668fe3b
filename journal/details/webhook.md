# The webhook: details

Rare cases and exact rules that [the manual's page](../../docs/webhook.md) leaves out.

## Failures

| What | Result |
| --- | --- |
| That lasts a day, or 512 KiB wait | The oldest are given up. The newest never is |
| etcd is down | Events go on. If another node has to take over meanwhile, it may raise again what is open |
| The nodes cannot reach each other | Each side sends what it sees |

Nothing is called resolved while etcd is down, a node leaves a question unanswered, or one of its groups has no leader, since it may only be out of sight.
