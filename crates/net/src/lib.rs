//! Connections between servers.
