//! What a gateway serves to browsers: the game's page, the TypeScript client, and the console.
//!
//! None of it needs Node: TypeScript is stripped as it is served. Only the console's data is secret.

mod console;
mod files;

use crate::access::Access;
use crate::sockets::Visitor;
use axum::Extension;
use axum::extract::Path;
use axum::http::HeaderMap;
use axum::http::header::HOST;
use axum::response::{IntoResponse, Redirect};
use axum::routing::get;
use axum::{Json, Router};
use include_dir::{Dir, include_dir};
use std::path::PathBuf;

pub static CLIENT: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../clients/typescript/src");
static CONSOLE: Dir = include_dir!("$CARGO_MANIFEST_DIR/console");

/// The game's own page, which an edge can serve as well as a gateway.
#[derive(clap::Args)]
#[command(next_help_heading = "Web pages")]
pub struct Page {
    /// A folder to serve at /, with the game's index.html. A request for x.js finds x.ts too.
    #[arg(long, env = "ZONEDB_PAGE", value_name = "DIR")]
    page: Option<PathBuf>,
    /// A folder to serve at /shared, with the code that the page shares with the game.
    #[arg(long, env = "ZONEDB_PAGE_SHARED", value_name = "DIR")]
    page_shared: Option<PathBuf>,
    /// The addresses that those pages connect to, separated by commas [default: the one that the page came from]
    #[arg(long, env = "ZONEDB_PAGE_GATEWAYS", value_delimiter = ',', value_name = "URL")]
    page_gateways: Vec<String>,
}

#[derive(clap::Args)]
#[group(id = "site")]
pub struct Args {
    #[command(flatten)]
    page: Page,
    /// The folder of the `zonedb dev` that started this gateway. The console may then kill its nodes.
    #[arg(long, hide = true)]
    dev_data: Option<PathBuf>,
}

impl Page {
    /// An edge's routes. `url` is its own.
    pub fn routes(self, url: &str) -> Router {
        self.routes_or(url, files::NOT_FOUND)
    }

    /// `no_page` is the answer at `/` if there is no page.
    fn routes_or(self, url: &str, no_page: impl IntoResponse + Clone + Send + Sync + 'static) -> Router {
        // Behind a load balancer, or on 0.0.0.0, only the request says how a browser reaches this server.
        let has_tls = url.starts_with("wss:");
        let gateways = move |visitor: Option<Extension<Visitor>>, headers: HeaderMap| async move {
            let is_secure = visitor.and_then(|visitor| visitor.is_secure).unwrap_or(has_tls);
            let scheme = if is_secure { "wss" } else { "ws" };
            let host = headers.get(HOST).and_then(|host| host.to_str().ok());
            let own =
                host.filter(|_| self.page_gateways.is_empty()).map(|host| vec![format!("{scheme}://{host}")]);
            Json(own.unwrap_or(self.page_gateways))
        };
        let folder = self.page.clone();
        let home = || async { files::from_disk(folder, "index.html").await.ok_or(no_page) };
        let page = |Path(name): Path<String>| async move {
            let file = match (files::from_disk(self.page, &name).await, name.strip_prefix("shared/")) {
                (None, Some(name)) => files::from_disk(self.page_shared, name).await,
                (file, _) => file,
            };
            file.ok_or(files::NOT_FOUND)
        };
        let client = |Path(name): Path<String>| async move { files::embedded(&CLIENT, &name) };
        Router::new()
            .route("/", get(home))
            .route("/{*name}", get(page))
            .route("/zonedb/gateways.json", get(gateways))
            .route("/zonedb/{name}", get(client))
    }
}

/// A gateway's routes. `url` is its own.
pub fn routes(args: Args, access: &Access, url: &str, known_nodes: console::KnownNodes) -> Router {
    let console = |Path(name): Path<String>| async move { files::embedded(&CONSOLE, &name) };
    args.page
        .routes_or(url, Redirect::temporary("/console"))
        .route("/console", get(|| async { files::embedded(&CONSOLE, "index.html") }))
        .route("/console/{name}", get(console))
        .nest("/console/api", console::routes(access, args.dev_data, known_nodes))
}
