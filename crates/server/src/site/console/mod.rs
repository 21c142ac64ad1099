//! The console's data. Every route needs the admin token, since it shows all rows and all their columns.

mod rows;

use crate::access::Access;
use crate::status::Summary;
use crate::status::functions::{SortBy, Top};
use axum::extract::{Path, Request, State};
use axum::http::StatusCode;
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::fmt::Display;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use zonedb_format::Peer;
use zonedb_format::map::Map;
use zonedb_model::ShardId;
use zonedb_operator::{Operator, Status};

const NODES_ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// A map that has the gateway's present nodes. The console begins with those, since its seeds may be away.
pub type KnownNodes = tokio::sync::watch::Receiver<Option<Map>>;
type Failure = (StatusCode, String);
type Reply = Result<Json<Value>, Failure>;

struct Console {
    access: Access,
    dev_data: Option<PathBuf>,
    known_nodes: KnownNodes,
    /// Most gateways never show a console, and then dial nobody for it. The first serves until the gateway has a map.
    operators: [OnceLock<Operator>; 2],
    /// Held from the look at the cluster until the kill.
    killing: tokio::sync::Mutex<()>,
}

impl Console {
    fn operator(&self) -> &Operator {
        let me = Peer::Operator(zonedb_net::random());
        let map = self.known_nodes.borrow();
        self.operators[usize::from(map.is_some())]
            .get_or_init(|| (self.access.net_config(me), map.clone()).into())
    }

    /// A command would wait for ten seconds, but the page asks again by itself, and must not look healthy meanwhile.
    async fn map(&self) -> Result<Arc<Map>, Failure> {
        let map = tokio::time::timeout(NODES_ANSWER_WITHIN, self.operator().map()).await;
        let silence = |_| unavailable("no node answers this page's gateway: `zonedb status` may say why");
        map.map_err(silence)?.map_err(unavailable)
    }

    async fn status(&self) -> Result<Status, Failure> {
        self.map().await?;
        Status::past_handovers(self.operator()).await.map_err(unavailable)
    }
}

pub fn routes(access: &Access, dev_data: Option<PathBuf>, known_nodes: KnownNodes) -> Router {
    let console = Arc::new(Console {
        access: access.clone(),
        dev_data,
        known_nodes,
        operators: Default::default(),
        killing: Default::default(),
    });
    Router::new()
        .route("/status", get(status))
        .route("/functions", get(functions))
        .route("/zones/{shard}/tables/{table}", get(rows::page))
        .route("/tables/{table}/rows/{key}", get(rows::find))
        .route("/tables/{table}/matches", get(rows::matches))
        .route("/zones/{shard}/kill-writer", post(kill_writer))
        .layer(middleware::from_fn_with_state(console.clone(), admit))
        .with_state(console)
}

async fn admit(State(console): State<Arc<Console>>, request: Request, next: Next) -> Response {
    if console.access.admin_tokens().iter().all(String::is_empty) {
        (StatusCode::FORBIDDEN, "start this gateway with --admin-token to use its console").into_response()
    } else if console.access.is_admin(request.headers()) {
        next.run(request).await
    } else {
        (StatusCode::UNAUTHORIZED, "the console needs the cluster's admin token").into_response()
    }
}

fn unavailable(why: impl Display) -> Failure {
    (StatusCode::SERVICE_UNAVAILABLE, why.to_string())
}

async fn status(State(console): State<Arc<Console>>) -> Reply {
    let status = console.status().await?;
    let summary = Summary::of(&status);
    let mut reply = json!(summary);
    reply["zone_size"] = json!(f64::from(status.map.world.grid.zone_mm) / 1000.0);
    let tables = || status.map.game.schema.declared_tables().filter(|table| !table.is_event());
    reply["tables"] = tables().map(|table| table.name.as_str()).collect();
    reply["searchable"] = tables().map(|it| (&it.name, rows::searchable(it))).collect();
    reply["trouble"] = json!(status.trouble());
    reply["game_trouble"] = json!(summary.game_trouble());
    reply["warnings"] = json!(summary.warnings());
    let current = status.reports.values().filter(|report| report.map_version >= status.map.version);
    reply["missing_gateways"] = json!(BTreeSet::from_iter(current.flat_map(|it| &it.missing_gateways)));
    reply["knows_gateways"] = json!(status.overview.is_some());
    reply["may_kill"] = json!(console.dev_data.is_some());
    Ok(Json(reply))
}

async fn functions(State(console): State<Arc<Console>>) -> Reply {
    console.map().await?;
    let sums = console.operator().functions().await.map_err(unavailable)?;
    Ok(Json(json!(Top::of(sums, SortBy::Cpu))))
}

async fn kill_writer(State(console): State<Arc<Console>>, Path(shard): Path<ShardId>) -> Reply {
    let data =
        console.dev_data.as_ref().ok_or((StatusCode::FORBIDDEN, "only `zonedb dev` kills writers".into()))?;
    let _alone = console.killing.lock().await;
    let status = console.status().await?;
    if !status.map.groups().all(|(group, _)| status.is_whole(group)) {
        return Err(unavailable("a node is away or catching up, so killing another would stop the world"));
    }
    let node = status.writer(shard).ok_or_else(|| unavailable("this zone has no writer just now"))?;
    crate::dev_processes::kill_node(data, node).map_err(unavailable)?;
    Ok(Json(json!({ "killed": node })))
}
