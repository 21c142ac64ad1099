//! Loads the published game, and tries out a game before it is published.

use crate::context::{Loaded, NodeContext};
use crate::replicas::Replicas;
use crate::scheduler::Scheduler;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;
use zonedb_format::map::Holds;
use zonedb_format::operator::{REPORT_EVERY, Response};
use zonedb_format::replication::Item;
use zonedb_model::logic::{BeginLoading, LoadLogic, Loading, Logic};
use zonedb_model::schema::Game;
use zonedb_model::{Moment, NodeId};

/// A node that has not said for this long that it is loading a game has finished, or has stopped.
const PRELOADING_HEARD_FOR: Duration = Duration::from_millis(500);

pub struct GameLoader {
    load: LoadLogic,
    /// The last game that it was asked to publish, loaded. Loading may take so long that the order must be sent again.
    proposed: Option<(Arc<Game>, Box<dyn Logic>)>,
    pub begin_loading: Option<BeginLoading>,
    /// A game that it has been asked to publish, and the published game, while each is being loaded.
    trying_out: Option<(Arc<Game>, Loading)>,
    taking_up: Option<(Arc<Game>, Loading)>,
    /// A game that has failed while it was being tried out, until the next order to publish it has been told why.
    rejected: Option<(Arc<Game>, String)>,
    /// The node that waits for it to load a game.
    preload_asker: Option<NodeId>,
    /// Until when it waits for others to.
    preloads_until: Moment,
    /// The last game that it tried to load.
    game_tried: u64,
    /// If that failed: when it first did, and when to try again. Loading has a time limit, so a busy machine can fail.
    load_failure: Option<(Moment, Moment)>,
}

impl GameLoader {
    pub fn new(load: LoadLogic) -> Self {
        Self {
            load,
            proposed: None,
            begin_loading: None,
            trying_out: None,
            taking_up: None,
            rejected: None,
            preload_asker: None,
            preloads_until: Moment::default(),
            game_tried: 0,
            load_failure: None,
        }
    }

    /// A node that needs a game and has none waits for it, since it would otherwise be given zones to write that it cannot serve.
    fn begin_loading(&mut self, node: &NodeContext, game: &Arc<Game>) -> Loading {
        if let Some((_, loading)) = self.trying_out.take_if(|(loading, _)| loading == game) {
            return loading;
        }
        let proposed = self.proposed.take_if(|(proposed, _)| proposed == game);
        let mut loaded = Some(match (proposed, &self.begin_loading) {
            (Some((_, logic)), _) => Ok(logic),
            (None, Some(begin_loading)) if node.game.is_some() || !needs_game(node) => {
                return begin_loading(game);
            }
            (None, _) => (self.load)(game),
        });
        Box::new(move || loaded.take().map_or(Poll::Pending, Poll::Ready))
    }

    /// Loads a game that may be published. It loads one such game at a time.
    fn load_proposed(&mut self, node: &NodeContext, game: &Arc<Game>) -> Poll<Result<(), String>> {
        if self.taking_up.is_some() || self.trying_out.as_ref().is_some_and(|(other, _)| other != game) {
            return Poll::Pending;
        }
        let mut loading = self.begin_loading(node, game);
        let loaded = loading();
        self.trying_out = loaded.is_pending().then(|| (game.clone(), loading));
        loaded.map_ok(|logic| self.proposed = Some((game.clone(), logic)))
    }

    /// Checks that a game loads, before it is published. Rows cannot go to a node that lacks their sender's game, so a slow
    /// game is not published until the other nodes have loaded it too.
    pub fn try_out(&mut self, node: &mut NodeContext, game: &Arc<Game>) -> Result<(), Response> {
        let (me, now, was_idle) = (node.me(), node.now, self.trying_out.is_none());
        let loaded = match self.rejected.take_if(|(rejected, _)| rejected == game) {
            Some((_, error)) => Poll::Ready(Err(error)),
            None => self.load_proposed(node, game),
        };
        if was_idle && self.trying_out.is_some() {
            self.on_preloading(node);
            let others = Vec::from_iter(node.map().nodes.keys().copied().filter(|other| *other != me));
            others.into_iter().for_each(|other| node.post(other, Item::Preload(game.clone())));
        }
        match loaded {
            Poll::Ready(Err(error)) => Err(Response::Failed(format!("the game does not load: {error}"))),
            Poll::Ready(Ok(())) if now >= self.preloads_until => Ok(()),
            _ => Err(Response::Waiting("the nodes are still loading a game".into())),
        }
    }

    pub fn preload(&mut self, node: &NodeContext, asker: NodeId, game: &Arc<Game>) {
        if node.game.as_ref().is_some_and(|running| running.game != *game) {
            _ = self.load_proposed(node, game);
            self.preload_asker = Some(asker);
        }
    }

    pub fn on_preloading(&mut self, node: &NodeContext) {
        self.preloads_until = node.now + PRELOADING_HEARD_FOR;
    }

    /// Whether it is still loading the published game. No row can come to a zone that it writes meanwhile.
    pub fn is_taking_up(&self) -> bool {
        self.taking_up.is_some()
    }

    /// At every tick.
    pub fn follow_loads(&mut self, node: &mut NodeContext, replicas: &mut Replicas) {
        if self.load_failure.is_some_and(|(_, again)| node.now >= again) {
            self.game_tried = 0;
            self.load_game(node);
            replicas.rouse_all(node.now);
        }
        if self.taking_up.is_some() {
            self.load_game(node);
            if self.taking_up.is_none() {
                replicas.rouse_all(node.now);
            }
        }
        if let Some(game) = self.trying_out.as_ref().map(|(game, _)| game.clone())
            && let Poll::Ready(Err(error)) = self.load_proposed(node, &game)
        {
            self.rejected = Some((game, error));
        }
        self.preload_asker.take_if(|_| self.trying_out.is_none());
        if let Some(asker) = self.preload_asker {
            node.post(asker, Item::Preloading);
        }
    }

    pub fn load_game(&mut self, node: &mut NodeContext) {
        let map = node.map();
        let (version, game, ticks_from) = (map.game_version, map.game.clone(), map.ticks_from);
        node.game.iter_mut().for_each(|loaded| loaded.ticks_from = ticks_from);
        if !needs_game(node) {
            (self.load_failure, self.taking_up) = (None, None);
        } else if self.game_tried != version {
            let earlier = self.taking_up.take().filter(|(loading, _)| *loading == game);
            let mut loading = earlier.map_or_else(|| self.begin_loading(node, &game), |(_, loading)| loading);
            let Poll::Ready(loaded) = loading() else {
                return self.taking_up = Some((game, loading));
            };
            self.game_tried = version;
            let (now, failure) = (node.now, self.load_failure.take());
            match loaded {
                Ok(logic) => {
                    let scheduler = Scheduler::new(logic, node.now);
                    node.game = Some(Loaded { version, game, ticks_from, scheduler });
                    node.index_shared_again();
                }
                Err(error) => {
                    tracing::error!(version, error, "cannot load the game, so keeping the last one");
                    let since = failure.map_or(now, |(since, _)| since);
                    self.load_failure = Some((since, now + (now - since).max(REPORT_EVERY)));
                }
            }
        }
    }
}

/// A node that has been told to hold only the directory serves the shards that it has, until they have moved.
fn needs_game(node: &NodeContext) -> bool {
    let has_shards = || node.map().placements.iter().any(|it| it.nodes().any(|host| host == node.me()));
    node.config.holds != Holds::Directory || has_shards()
}
