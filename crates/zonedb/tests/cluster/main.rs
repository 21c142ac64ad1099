//! Tests of real processes, sockets and files. They share one binary, since each would take long to link.

mod front_door;
mod harness;
mod starting;
