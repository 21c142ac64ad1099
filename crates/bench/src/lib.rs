//! Runs a workload against a real cluster, and checks every promise.
