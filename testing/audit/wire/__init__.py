"""The encodings of docs/protocol.md, which the audit, the record check and the fuzzer share."""
