# Bugs found after they had landed

| Bug | How it was found | Its test |
|---|---|---|
| `publish` waited for ever for nodes that hold only the directory, which never load a game | `scripts/many-processes.sh` | `calls_streams_resumes_and_failovers_go_on_without_the_directory` |
