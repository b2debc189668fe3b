# Untrue words in the manual

**Found by** a model of the first check of 0.2.0. **State:** fixed.

Five sentences had outlived the behaviour that they described. In each the product was right, so only the words changed.

| Where | It said | The truth |
| --- | --- | --- |
| `operate.md` | `wait --protected` returns for a stopped splitter | It times out, as `test_a_stopped_splitter_is_named_as_the_obstacle` shows |
| `adopt`'s last lines | `latest` is refused | It is held back to the newest point, with a warning |
| `timelines.md` here | Timelines are not healed | They are |
| `recover.md` | Run `drill --every` from a timer | It never exits, so it needs a service |
| The changelog of 0.2.0 | A host starts while the store is down | For 15 minutes, and while the journals are under a quarter full |

No test reads prose. It cost nothing.
