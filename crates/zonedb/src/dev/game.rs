//! The game of a development cluster: published at the start, and again whenever its files change.

use super::scenery;
use crate::operate::publish::{check_end_of_pause, conclude, survey};
use crate::operate::share;
use crate::project;
use anyhow::{Error, Result};
use include_dir::{Dir, include_dir};
use std::fmt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use zonedb_model::Phase;
use zonedb_operator::{Discards, Operator};
use zonedb_protocol::json::SharedRows;
use zonedb_script::{DRIFTMERE, Sources, Waivers};

/// A game is a few small files. Reading them is simpler than watching them, and works on every file system.
const READ_EVERY: Duration = Duration::from_millis(250);
const START_AFRESH: &str =
    "Or begin an empty world: stop with Ctrl-C, and delete the folder that this one is kept in.";

static DRIFTMERE_PAGE: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../games/driftmere/page");

pub struct Source {
    /// `None` for Driftmere.
    path: Option<PathBuf>,
    /// The game's files, or why they cannot be read.
    sources: Result<Sources, String>,
    /// When the file of shared tables was modified, as of the last attempt to load it.
    shared_at: Option<SystemTime>,
    /// When each of the game's files was modified, as of the last attempt to publish, if that failed.
    failed_at: Option<Vec<Option<SystemTime>>>,
}

impl Source {
    pub fn choose(given: Option<PathBuf>) -> Result<Self> {
        let path = given.or_else(|| Path::new("index.ts").exists().then(|| "index.ts".into()));
        let sources = path.as_deref().map_or_else(|| Ok(Sources::single(DRIFTMERE)), Sources::read);
        let sources = match sources {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Err(error.into()),
            read => read.map_err(|error| error.to_string()),
        };
        Ok(Self { path, sources, shared_at: None, failed_at: None })
    }

    pub fn is_driftmere(&self) -> bool {
        self.path.is_none()
    }

    /// Whether the last attempt to publish it succeeded.
    pub fn is_published(&self) -> bool {
        self.failed_at.is_none()
    }

    /// Whether Vite builds the game's page.
    pub fn uses_vite(&self) -> bool {
        self.path.as_deref().is_some_and(|path| project::uses_vite(project::folder_of(path)))
    }

    /// The folder that has the game's page. Driftmere's comes out of the binary.
    pub fn folder(&self, data: &Path) -> Result<PathBuf> {
        if let Some(path) = &self.path {
            return Ok(project::folder_of(path).to_owned());
        }
        // The data may be in a folder that has a page of its own.
        let folder = data.join("zonedb-driftmere");
        project::unpack(&DRIFTMERE_PAGE, &folder.join(project::PAGE)).map(|()| folder)
    }

    /// A game with a mistake does not stop the cluster, since its developer is about to mend it.
    pub async fn publish_first(&mut self, operator: &Operator) -> Result<()> {
        match (self.attempt(operator).await, &self.path) {
            (Ok(Some(1)), None) => _ = operator.load(scenery::rows(&*operator.latest_map().await?)).await?,
            (Ok(_), _) => {}
            (Err(error), Some(_)) => self.complain(&error),
            (Err(error), None) => {
                return Err(
                    error.context("this world has another game: name that game, or choose another --data")
                );
            }
        }
        self.share(operator).await;
        Ok(())
    }

    /// Loads the game's file of shared tables, if it has one and that has changed.
    async fn share(&mut self, operator: &Operator) {
        let Some(game) = &self.path else { return };
        let file = project::folder_of(game).join(project::SHARED_TABLES);
        let modified = std::fs::metadata(&file).and_then(|metadata| metadata.modified()).ok();
        if std::mem::replace(&mut self.shared_at, modified) == modified {
            return;
        }
        let result = match zonedb_script::read_text(&file) {
            Ok(text) => {
                let name = file.display().to_string();
                let read = |rows: &mut SharedRows| {
                    rows.add_json(&text).map_err(|why| anyhow::anyhow!("{name}: {why}"))
                };
                let consent = share::Consent { discards: Discards::UpToHalf, fires_overdue: true };
                share::share(operator, &name, read, &[], consent, false).await
            }
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return,
            Err(error) => Err(anyhow::anyhow!("cannot read {}: {error}", file.display())),
        };
        match result {
            Ok(report) => println!("{report}"),
            Err(error) => eprintln!("\nThe shared tables were not loaded: {error:#}\nSave to try again."),
        }
    }

    pub async fn follow(mut self, operator: &Operator) -> Result<()> {
        let Some(path) = self.path.clone() else { return std::future::pending().await };
        let mut was_unreadable = false;
        loop {
            self.share(operator).await;
            tokio::time::sleep(READ_EVERY).await;
            let sources = Sources::read(&path).map_err(|error| error.to_string());
            // An editor may take a file away for a moment as it saves it.
            if !std::mem::replace(&mut was_unreadable, sources.is_err()) && sources.is_err() {
                continue;
            }
            let is_saved_again = self.failed_at.as_ref().is_some_and(|then| *then != self.modified());
            if sources == self.sources && !is_saved_again {
                continue;
            }
            self.sources = sources;
            let published = self.attempt(operator).await;
            // The file of shared tables is meant for the new game, even if it was saved first.
            self.shared_at.take_if(|_| published.is_ok());
            match published {
                Ok(Some(version)) => println!("Published version {version} of {self}."),
                Ok(None) => println!("{self} is as it was published."),
                Err(error) => self.complain(&error),
            }
        }
    }

    fn modified(&self) -> Vec<Option<SystemTime>> {
        let folder = self.path.as_deref().map(project::folder_of);
        let modified = |name| std::fs::metadata(folder?.join(name)).ok()?.modified().ok();
        self.sources.iter().flat_map(|it| it.files.keys()).map(modified).collect()
    }

    /// Publishes. If that fails, the next save tries again even if it changes nothing.
    async fn attempt(&mut self, operator: &Operator) -> Result<Option<u64>> {
        let modified = self.modified();
        let result = self.publish(operator).await;
        self.failed_at = result.is_err().then_some(modified);
        result
    }

    /// Returns the new version, or `None` if the cluster has this very game.
    async fn publish(&self, operator: &Operator) -> Result<Option<u64>> {
        let sources = self.sources.as_ref().map_err(|why| Error::msg(why.clone()))?;
        let map = operator.latest_map().await?;
        let previous = (map.game_version > 0).then_some(&*map.game);
        let game = zonedb_script::compile(sources, previous).map_err(|why| {
            // If the game is sound by itself, then only this world's past stands in its way.
            let is_sound = self.path.is_some() && zonedb_script::compile(sources, None).is_ok();
            Error::msg(if is_sound { format!("{why}\n{START_AFRESH}") } else { why.to_string() })
        })?;
        let game = zonedb_operator::as_stored(game, &map);
        let write_bindings = || self.path.as_deref().map(project::generate::refresh).transpose();
        if game == *map.game {
            return write_bindings().map(|_| None);
        }
        let world = survey(operator).await?;
        let verdict = zonedb_script::check_succession(&map.game, &game, &world, &Waivers::All);
        for warning in verdict.map_err(Error::msg)? {
            eprintln!("{warning}. `zonedb publish` would refuse this.");
        }
        let search = check_end_of_pause(operator, &map, Phase::Playing, &[]).await?;
        write_bindings()?;
        let version = operator.publish(game, map.game_version).await?;
        conclude(operator, Phase::Playing, search).await.map(|()| Some(version))
    }

    fn complain(&self, error: &Error) {
        eprintln!("\n{self} was not published: {error:#}\nThe world goes on as it was. Save to try again.");
    }
}

impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.as_deref().unwrap_or(Path::new("Driftmere")).display().fmt(f)
    }
}
