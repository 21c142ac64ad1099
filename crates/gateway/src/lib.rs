//! A gateway's core: mirrors, live queries, frames and the routing of calls.
