//! Written by `zonedb generate --lang rust`. Change the game, not this file.

#![allow(dead_code, unused_imports, non_camel_case_types, clippy::all)]

use std::future::Future;
use zonedb_client::typed::{self, serde::Deserialize, serde::Serialize};
use zonedb_client::{Client, Committed, Error, Subscription};

/// The game's calls and queries, made through one client.
#[derive(Clone)]
pub struct Game(pub Client);

impl Game {
    pub fn move_(&self, args: MoveArgs) -> impl Future<Output = Result<Committed, Error>> + use<> {
        let answer = typed::arguments(args).map(|args| self.0.call("move", args));
        async move { answer?.await }
    }

    pub fn make(&self, args: MakeArgs) -> impl Future<Output = Result<Committed, Error>> + use<> {
        let answer = typed::arguments(args).map(|args| self.0.call("make", args));
        async move { answer?.await }
    }

    pub fn stow(&self) -> impl Future<Output = Result<Committed, Error>> + use<> {
        let answer = typed::arguments(()).map(|args| self.0.call("stow", args));
        async move { answer?.await }
    }

    pub fn dig(&self) -> impl Future<Output = Result<Committed, Error>> + use<> {
        let answer = typed::arguments(()).map(|args| self.0.call("dig", args));
        async move { answer?.await }
    }

    pub fn fly(&self, args: FlyArgs) -> impl Future<Output = Result<Committed, Error>> + use<> {
        let answer = typed::arguments(args).map(|args| self.0.call("fly", args));
        async move { answer?.await }
    }

    /// Returns once the result is whole.
    pub async fn everyone(&self, args: EveryoneArgs) -> Result<EveryoneQuery, Error> {
        self.0.subscribe("everyone", typed::arguments(args)?).await.map(EveryoneQuery)
    }

    /// The same, and `on_change` is told of each row of the snapshot, and of every change and event after it.
    pub async fn everyone_with(
        &self, args: EveryoneArgs,
        mut on_change: impl FnMut(Result<EveryoneChange, typed::Outdated>) + Send + 'static,
    ) -> Result<EveryoneQuery, Error> {
        let listen = move |change: &zonedb_client::Change| match change.row().table() {
            "walker" => on_change(typed::RowChange::of(change).map(EveryoneChange::Walker)),
            "stomp" => on_change(typed::parse(change.row()).map(EveryoneChange::Stomp)),
            _ => typed::check_tables(change.row(), &["walker", "stomp"]).unwrap_or_else(|why| on_change(Err(why))),
        };
        self.0.subscribe_with("everyone", typed::arguments(args)?, listen).await.map(EveryoneQuery)
    }

    /// Returns once the result is whole.
    pub async fn mine(&self) -> Result<MineQuery, Error> {
        self.0.subscribe("mine", typed::arguments(())?).await.map(MineQuery)
    }

    /// The same, and `on_change` is told of each row of the snapshot, and of every change and event after it.
    pub async fn mine_with(
        &self,
        mut on_change: impl FnMut(Result<MineChange, typed::Outdated>) + Send + 'static,
    ) -> Result<MineQuery, Error> {
        let listen = move |change: &zonedb_client::Change| match change.row().table() {
            "thing" => on_change(typed::check_strings(change.row(), &[("crate", true), ("hit_points", false), ("order.carry.load.grade", false), ("order", false)]).and_then(|()| typed::RowChange::of_owned(change, Some("walker"))).map(MineChange::Thing)),
            _ => typed::check_tables(change.row(), &["thing"]).unwrap_or_else(|why| on_change(Err(why))),
        };
        self.0.subscribe_with("mine", typed::arguments(())?, listen).await.map(MineQuery)
    }

    /// Returns once the result is whole.
    pub async fn shop(&self) -> Result<ShopQuery, Error> {
        self.0.subscribe("shop", typed::arguments(())?).await.map(ShopQuery)
    }

    /// The same, and `on_change` is told of each row of the snapshot, and of every change and event after it.
    pub async fn shop_with(
        &self,
        mut on_change: impl FnMut(Result<ShopChange, typed::Outdated>) + Send + 'static,
    ) -> Result<ShopQuery, Error> {
        let listen = move |change: &zonedb_client::Change| match change.row().table() {
            "ware" => on_change(typed::check_strings(change.row(), &[("contents.grade", false)]).and_then(|()| typed::RowChange::of(change)).map(ShopChange::Ware)),
            _ => typed::check_tables(change.row(), &["ware"]).unwrap_or_else(|why| on_change(Err(why))),
        };
        self.0.subscribe_with("shop", typed::arguments(())?, listen).await.map(ShopQuery)
    }

    /// Returns once the result is whole.
    pub async fn stowed(&self) -> Result<StowedQuery, Error> {
        self.0.subscribe("stowed", typed::arguments(())?).await.map(StowedQuery)
    }

    /// The same, and `on_change` is told of each row of the snapshot, and of every change and event after it.
    pub async fn stowed_with(
        &self,
        mut on_change: impl FnMut(Result<StowedChange, typed::Outdated>) + Send + 'static,
    ) -> Result<StowedQuery, Error> {
        let listen = move |change: &zonedb_client::Change| match change.row().table() {
            "pack" => on_change(typed::RowChange::of(change).map(StowedChange::Pack)),
            _ => typed::check_tables(change.row(), &["pack"]).unwrap_or_else(|why| on_change(Err(why))),
        };
        self.0.subscribe_with("stowed", typed::arguments(())?, listen).await.map(StowedQuery)
    }

    /// Returns once the result is whole.
    pub async fn bats(&self, args: BatsArgs) -> Result<BatsQuery, Error> {
        self.0.subscribe("bats", typed::arguments(args)?).await.map(BatsQuery)
    }

    /// The same, and `on_change` is told of each row of the snapshot, and of every change and event after it.
    pub async fn bats_with(
        &self, args: BatsArgs,
        mut on_change: impl FnMut(Result<BatsChange, typed::Outdated>) + Send + 'static,
    ) -> Result<BatsQuery, Error> {
        let listen = move |change: &zonedb_client::Change| match change.row().table() {
            "bat" => on_change(typed::RowChange::of(change).map(BatsChange::Bat)),
            _ => typed::check_tables(change.row(), &["bat"]).unwrap_or_else(|why| on_change(Err(why))),
        };
        self.0.subscribe_with("bats", typed::arguments(args)?, listen).await.map(BatsQuery)
    }
}

#[derive(Clone, Debug, PartialEq, Copy, Eq, Hash, Serialize)]
#[serde(crate = "typed::serde")]
pub enum Grade {
    #[serde(rename = "poor")]
    Poor,
    #[serde(rename = "unknown")]
    Unknown_,
    #[serde(rename = "very-fine")]
    VeryFine,
    /// A variant that was published after these bindings were made. It cannot be sent.
    #[serde(skip_serializing)]
    Unknown,
}

impl<'de> Deserialize<'de> for Grade {
    fn deserialize<D: typed::serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        typed::variant_name(from).map(|name| match name.as_str() {
            "poor" => Self::Poor,
            "unknown" => Self::Unknown_,
            "very-fine" => Self::VeryFine,
            _ => Self::Unknown,
        })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(crate = "typed::serde")]
pub struct Option_ {
    pub item: typed::Key,
    pub grade: Grade,
    #[serde(deserialize_with = "Option::deserialize", serialize_with = "typed::finite")]
    pub wear: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(crate = "typed::serde")]
#[serde(tag = "kind")]
pub enum Order {
    #[serde(rename = "idle")]
    Idle,
    #[serde(rename = "self")]
    Self_ {
        to: typed::Point,
    },
    #[serde(rename = "carry")]
    Carry {
        load: Vec<Option_>,
    },
    /// A variant that was published after these bindings were made. It cannot be sent.
    #[serde(other, skip_serializing)]
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(crate = "typed::serde")]
pub struct WalkerRow {
    pub id: typed::Key,
    pub at: typed::Point,
    pub steps: i64,
    pub secret: String,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(crate = "typed::serde")]
pub struct StompEvent {
    pub at: typed::Point,
    #[serde(rename = "byWhom")]
    pub by_whom: typed::Key,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(crate = "typed::serde")]
pub struct ThingRow {
    pub serial: typed::Key,
    pub at: typed::Place,
    #[serde(rename = "type")]
    pub type_: bool,
    #[serde(rename = "crate")]
    pub crate_: typed::Bytes,
    #[serde(rename = "hitPoints")]
    pub hit_points: i64,
    #[serde(rename = "hit_points", deserialize_with = "Option::deserialize")]
    pub hit_points_: Option<Vec<String>>,
    #[serde(deserialize_with = "Option::deserialize", serialize_with = "typed::finite")]
    pub luck: Option<f64>,
    pub order: Order,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(crate = "typed::serde")]
pub struct WareRow {
    pub id: typed::Key,
    pub contents: Vec<Option_>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(crate = "typed::serde")]
pub struct StallRow {
    pub id: typed::Key,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(crate = "typed::serde")]
pub struct PackRow {
    pub id: typed::Key,
    pub at: typed::Place<typed::OwnedBy>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(crate = "typed::serde")]
pub struct CaveRow {
    pub id: typed::Key,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(crate = "typed::serde")]
pub struct BatRow {
    pub id: typed::Key,
    pub at: typed::OrIn<typed::Point>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(crate = "typed::serde")]
pub struct MoveArgs {
    pub to: typed::Point,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(crate = "typed::serde")]
pub struct MakeArgs {
    #[serde(rename = "type")]
    pub type_: bool,
    #[serde(rename = "crate")]
    pub crate_: typed::Bytes,
    #[serde(rename = "hitPoints", skip_serializing_if = "Option::is_none")]
    pub hit_points: Option<i64>,
    #[serde(rename = "hit_points")]
    pub hit_points_: Option<Vec<String>>,
    #[serde(serialize_with = "typed::finite_if_given", skip_serializing_if = "Option::is_none")]
    pub luck: Option<Option<f64>>,
    pub order: Order,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(crate = "typed::serde")]
pub struct FlyArgs {
    pub bat: typed::Key,
    pub out: bool,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(crate = "typed::serde")]
pub struct EveryoneWalkerRow {
    pub id: typed::Key,
    pub at: typed::Point,
    pub steps: i64,
}

#[derive(Clone, Debug, PartialEq, Default, Serialize)]
#[serde(crate = "typed::serde")]
pub struct EveryoneArgs {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub radius: Option<i64>,
}

/// A live result. Dropping it unsubscribes.
pub struct EveryoneQuery(pub Subscription);

impl EveryoneQuery {
    pub fn walker(&self) -> typed::Table<'_, EveryoneWalkerRow> {
        typed::Table::new(&self.0, "walker")
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum EveryoneChange {
    Walker(typed::RowChange<EveryoneWalkerRow>),
    Stomp(StompEvent),
}

/// A live result. Dropping it unsubscribes.
pub struct MineQuery(pub Subscription);

impl MineQuery {
    pub fn thing(&self) -> typed::Table<'_, ThingRow> {
        typed::Table::new(&self.0, "thing").with_strings(&[("crate", true), ("hit_points", false), ("order.carry.load.grade", false), ("order", false)]).with_owner("walker")
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum MineChange {
    Thing(typed::RowChange<ThingRow>),
}

/// A live result. Dropping it unsubscribes.
pub struct ShopQuery(pub Subscription);

impl ShopQuery {
    pub fn ware(&self) -> typed::Table<'_, WareRow> {
        typed::Table::new(&self.0, "ware").with_strings(&[("contents.grade", false)])
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum ShopChange {
    Ware(typed::RowChange<WareRow>),
}

/// A live result. Dropping it unsubscribes.
pub struct StowedQuery(pub Subscription);

impl StowedQuery {
    pub fn pack(&self) -> typed::Table<'_, PackRow> {
        typed::Table::new(&self.0, "pack")
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum StowedChange {
    Pack(typed::RowChange<PackRow>),
}

#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(crate = "typed::serde")]
pub struct BatsArgs {
    pub key: typed::Key,
}

/// A live result. Dropping it unsubscribes.
pub struct BatsQuery(pub Subscription);

impl BatsQuery {
    pub fn bat(&self) -> typed::Table<'_, BatRow> {
        typed::Table::new(&self.0, "bat")
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum BatsChange {
    Bat(typed::RowChange<BatRow>),
}
