//! A machine's end of the heartbeats. A thread of its own sends them, so that they are timed well and go on
//! while the machine is busy.

use super::POLL;
use super::clock::Estimate;
use super::coordinator::{Board, Heartbeat, JOIN_LIMIT, Phase, SILENCE_LIMIT};
use super::rpc::{Connection, Fingerprint, Mismatch, Request};
use crate::cluster::random;
use crate::host;
use anyhow::{Error, Result, anyhow};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use zonedb_model::{Moment, Stamp};

const HEARTBEAT_EVERY: Duration = Duration::from_millis(100);
const REPLY_LIMIT: Duration = Duration::from_secs(5);

#[derive(Default)]
struct State {
    heartbeat: Heartbeat,
    /// `None` until the coordinator has answered.
    board: Option<Board>,
    /// Why the heartbeats have stopped.
    lost: Option<String>,
    /// The most by which this machine's clock may have been off while the bots played.
    clock_error: Duration,
}

#[derive(Clone)]
pub struct Liaison(Arc<Mutex<State>>);

impl Liaison {
    /// Returns once the coordinator has answered. From then on `host::now` follows the coordinator's clock,
    /// unless this machine `is_coordinator`. The bots play for `length` from time 0.
    pub async fn join(
        coordinator: (String, u16),
        fingerprint: Fingerprint,
        machine: usize,
        is_coordinator: bool,
        length: Duration,
    ) -> Result<Self> {
        let heartbeat = Heartbeat { machine, incarnation: random(), ..Heartbeat::default() };
        let liaison = Self(Arc::new(Mutex::new(State { heartbeat, ..State::default() })));
        let beating = liaison.clone();
        std::thread::spawn(move || {
            let error = beating.beat(&coordinator, fingerprint, (!is_coordinator).then_some(length));
            beating.state().lost =
                Some(format!("no answer from the coordinator, {}: {error:#}", coordinator.0));
        });
        tokio::select! {
            () = liaison.until(|_| Some(())) => Ok(liaison.clone()),
            error = liaison.failure() => Err(error),
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder panics")
    }

    /// Goes on until the coordinator is lost. It sets the clock only if it is given the bots' playing time.
    fn beat(&self, coordinator: &(String, u16), fingerprint: Fingerprint, length: Option<Duration>) -> Error {
        let (mut connection, mut best) = (None, None::<Estimate>);
        let mut deadline = host::machine_now() + JOIN_LIMIT;
        loop {
            let request = Request::Heartbeat(self.state().heartbeat.clone());
            let open =
                connection.take().map_or_else(|| Connection::open(coordinator, fingerprint, REPLY_LIMIT), Ok);
            let sent = host::machine_now();
            let reply = open.and_then(|mut open| Ok((open.ask::<(Moment, Board)>(&request)?, open)));
            let received = host::machine_now();
            match reply {
                Ok(((theirs, board), open)) => {
                    let (state, newer) = (&mut *self.state(), Estimate::new(sent, theirs, received));
                    if state.board.as_ref().is_some_and(|before| before.run_id != board.run_id) {
                        return anyhow!("it has begun another run");
                    }
                    if let Some(length) = length {
                        let before = best.unwrap_or(newer);
                        if board.zero.is_some_and(|zero| (zero..zero + length).contains(&theirs)) {
                            state.clock_error = state.clock_error.max(before.error(received));
                        }
                        host::set_clock_offset(best.insert(before.or_newer(newer)).offset_us);
                    }
                    (state.board, connection, deadline) = (Some(board), Some(open), received + SILENCE_LIMIT);
                }
                Err(error) if error.is::<Mismatch>() || received > deadline => return error,
                Err(_) => {}
            }
            std::thread::sleep(HEARTBEAT_EVERY);
        }
    }

    pub fn look<T>(&self, find: impl FnOnce(&Board) -> Option<T>) -> Option<T> {
        self.state().board.as_ref().and_then(find)
    }

    /// Waits until the board shows something.
    pub async fn until<T>(&self, find: impl Fn(&Board) -> Option<T>) -> T {
        loop {
            match self.look(&find) {
                Some(found) => return found,
                None => tokio::time::sleep(POLL).await,
            }
        }
    }

    /// Returns if the run has failed on any machine, or the coordinator is lost.
    pub async fn failure(&self) -> Error {
        loop {
            let lost = self.state().lost.clone();
            match self.look(|board| board.failure.clone()).or(lost) {
                Some(failure) => return anyhow!(failure),
                None => tokio::time::sleep(POLL).await,
            }
        }
    }

    pub fn set_phase(&self, phase: Phase) {
        self.state().heartbeat.phase = phase;
    }

    /// Says that this machine's bots have stopped, and waits until all have.
    pub async fn await_all_bots(&self) {
        self.set_phase(Phase::Played);
        self.until(|board| board.is_played.then_some(())).await;
    }

    /// Takes the highest stamp in this part's logs, and returns the highest in any part's.
    pub async fn agree_on_cut(&self, reached: Stamp) -> Stamp {
        self.state().heartbeat.reached = Some(reached);
        self.until(|board| board.cut).await
    }

    pub fn set_clients(&self, clients: Vec<(String, u64)>) {
        self.state().heartbeat.clients = clients;
    }

    pub fn note_undone(&self, firing: usize) {
        self.state().heartbeat.undone.push(firing);
    }

    /// Has every machine stop, if it can still be told.
    pub fn set_failure(&self, failure: String) {
        self.state().heartbeat.failure = Some(failure);
    }

    pub fn clock_error(&self) -> Duration {
        self.state().clock_error
    }
}
