//! Loads a slow game on another thread, so that the thread which is to run it can go on meanwhile.

use crate::budget::{LOAD_STEPS, RUN_STEPS, Spent, TimeLimit};
use crate::engine::Engine;
use crate::runtime::Runtime;
use crate::start_within;
use std::sync::mpsc::{TryRecvError, channel};
use std::task::Poll;
use zonedb_model::logic::{Loading, Logic};
use zonedb_model::schema::Game;

/// An engine on its way from the thread that started it.
struct Moving(Engine);

// SAFETY: whatever shares the engine's counted references is inside the engine, and neither it nor QuickJS keeps anything
// with a thread between runs, except the stack's address. `Engine::adopt` replaces that.
unsafe impl Send for Moving {}

/// The same as [`load_within`](crate::load_within), but that it holds this thread up for no more steps than a run may take.
pub fn begin_loading(game: &Game, time_limit: Option<TimeLimit>) -> Loading {
    let finish = move |engine, declared| Ok(Box::new(Runtime::new(engine, &declared, time_limit)?) as _);
    match start_within(game, RUN_STEPS) {
        Ok((engine, declared)) if engine.budget.spent().is_none() => return ready(finish(engine, declared)),
        // A large allocation that lacks the steps is reported as a lack of memory.
        Err(why) if ![Spent::Steps, Spent::Memory].iter().any(|it| why.ends_with(it.reason())) => {
            return ready(Err(why));
        }
        _ => {}
    }
    let (game, (sender, receiver)) = (game.clone(), channel());
    let load = move || {
        _ = sender.send(start_within(&game, LOAD_STEPS).map(|(engine, declared)| (Moving(engine), declared)))
    };
    if let Err(error) = std::thread::Builder::new().name("script-loader".into()).spawn(load) {
        return ready(Err(format!("cannot start a thread: {error}")));
    }
    Box::new(move || match receiver.try_recv() {
        Ok(started) => Poll::Ready(started.and_then(|(Moving(engine), declared)| {
            engine.adopt();
            finish(engine, declared)
        })),
        Err(TryRecvError::Empty) => Poll::Pending,
        Err(TryRecvError::Disconnected) => {
            Poll::Ready(Err("the thread that was loading it has failed".into()))
        }
    })
}

fn ready(result: Result<Box<dyn Logic>, String>) -> Loading {
    let mut result = Some(result);
    Box::new(move || result.take().map_or(Poll::Pending, Poll::Ready))
}
