//! Tests of real processes, sockets and files. They share one binary, since each would take long to link.

mod bad_input;
mod crashes;
mod crossings;
mod cuts;
mod dev;
mod disks;
mod front_door;
mod harness;
mod many_zones;
mod metrics;
mod moves;
<<<<<<< HEAD
mod operating;
mod pitfalls;
mod planted;
mod reshaping;
mod resuming;
=======
mod peers;
>>>>>>> f12a31e (Fuzz the messages between servers, against a running node too)
mod starting;
