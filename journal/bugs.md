# Bugs found after they had landed

| Bug | How it was found | Its test |
|---|---|---|
| `publish` waited for ever for nodes that hold only the directory, which never load a game | `scripts/many-processes.sh` | `calls_streams_resumes_and_failovers_go_on_without_the_directory` |
| A shard stayed short of a replica for ever if its replacement was lost too, and the only spare node was the one being replaced | Reading the planner against the code that changes members | `a_node_that_comes_back_replaces_its_own_lost_replacement` |
