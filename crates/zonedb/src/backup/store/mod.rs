//! A backup's store in a folder or in S3, by the `object_store` crate.

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use std::collections::BTreeMap;
use std::fs::Permissions;
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};
use zonedb_backup::{Error, Result, Store};

/// How many objects are read and decoded at once.
const READERS: usize = 16;
/// A request is tried only a few times, so that operators soon hear of a store that is down.
const RETRIES: usize = 3;
/// How long a request to S3 may take apart from its body, unless `AWS_TIMEOUT` says otherwise.
const TIMEOUT: Duration = Duration::from_secs(30);
/// A request may take a second longer for each so many bytes of its body. Nine uploads can share the link.
const SLOWEST_BYTES_A_SECOND: f64 = 16384.0;

/// The store's sockets have threads of their own, so that any thread can wait for them.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread().worker_threads(2).enable_all().build().expect("a runtime can be started")
});

struct Objects {
    store: Box<dyn ObjectStore>,
    kind: Kind,
}

enum Kind {
    Folder(PathBuf),
    S3 { timeout: Duration },
}

/// Opens the store at a folder or an `s3://` URL. It makes no request yet. A folder must exist unless `may_create`.
pub fn open(location: &str, may_create: bool) -> anyhow::Result<Arc<dyn Store>> {
    Ok(Arc::new(match location.split_once("://") {
        Some(("s3", path)) => {
            let timeout =
                std::env::var("AWS_TIMEOUT").map_or(Ok(TIMEOUT), |it| humantime::parse_duration(&it));
            let timeout = timeout.context("write AWS_TIMEOUT like 30s or 5m")?;
            Objects::in_s3(AmazonS3Builder::from_env(), path, timeout)
                .with_context(|| format!("cannot use {location}"))?
        }
        Some((scheme, _)) => bail!("{scheme}:// is not supported: give a folder, or s3://BUCKET/PREFIX"),
        None => {
            // The library gives its files and folders the modes that this allows.
            nix::sys::stat::umask(nix::sys::stat::Mode::S_IRWXG | nix::sys::stat::Mode::S_IRWXO);
            if may_create {
                std::fs::create_dir_all(location)
                    .with_context(|| format!("cannot make the folder {location}"))?;
            }
            Objects::in_folder(location.into())?
        }
    }))
}

impl Objects {
    fn in_s3(builder: AmazonS3Builder, path: &str, timeout: Duration) -> object_store::Result<Self> {
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        _ = Arc::unwrap_or_clone(zonedb_server::sockets::crypto_provider()).install_default();
        let s3 = builder
            .with_bucket_name(bucket)
            .with_retry(RetryConfig { max_retries: RETRIES, ..RetryConfig::default() })
            // Some stores lack the request that deletes many objects, and none lacks the one that deletes one.
            .with_disable_bulk_delete(true)
            // The library has one limit for requests of any size. `wait` gives each its own.
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1year")
            .build()?;
        Ok(Self { store: Box::new(PrefixStore::new(s3, prefix)), kind: Kind::S3 { timeout } })
    }

    fn in_folder(folder: PathBuf) -> anyhow::Result<Self> {
        ensure!(folder.is_dir(), "there is no folder {}", folder.display());
        let files = LocalFileSystem::new_with_prefix(&folder)?.with_fsync(true).with_automatic_cleanup(true);
        Ok(Self { store: Box::new(files), kind: Kind::Folder(folder) })
    }

    /// Waits for a request whose body has so many bytes.
    fn wait<T>(&self, bytes: u64, request: impl Future<Output = object_store::Result<T>>) -> Result<T> {
        let Kind::S3 { timeout } = self.kind else { return RUNTIME.block_on(request).map_err(convert) };
        let limit = timeout.saturating_add(Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_A_SECOND));
        match RUNTIME.block_on(async { tokio::time::timeout(limit, request).await }) {
            Ok(answer) => answer.map_err(convert),
            Err(_) => Err(Error::Store(format!(
                "a request has timed out after {:.1} s. If the store is only slow, raise AWS_TIMEOUT",
                limit.as_secs_f64()
            ))),
        }
    }

    fn list_folder(&self, folder: &str) -> Result<object_store::ListResult> {
        self.wait(0, self.store.list_with_delimiter(Some(&folder.into())))
    }
}

/// One name for all the ways to write a location.
pub fn canonical_name(location: &str) -> String {
    let folder = std::fs::canonicalize(location).ok().filter(|_| !location.contains("://"));
    folder.map_or_else(|| location.trim_end_matches('/').into(), |it| it.display().to_string())
}

/// Closes a backup's folder to other users. It may have been made by hand, or by an earlier release.
pub fn make_private(location: &str) {
    if !location.contains("://")
        && let Err(error) = std::fs::set_permissions(location, Permissions::from_mode(0o700))
    {
        tracing::warn!(
            "other users can list {location}, and read what earlier releases have stored there: {error}"
        );
    }
}

fn convert(error: object_store::Error) -> Error {
    match error {
        object_store::Error::NotImplemented { .. } => {
            Error::Unusable(format!("the store cannot hold a backup: {error}"))
        }
        _ if has_no_room(&error) => Error::full(&format!("{error}. `zonedb backup prune` can make room")),
        _ => Error::Store(error.to_string()),
    }
}

/// Turns the error for an absent object into `None`.
fn if_present<T>(answer: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match answer {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        other => other.map(Some),
    }
}

/// The library gives an S3 server's status only as text. That of a full server is 507.
fn has_no_room(error: &object_store::Error) -> bool {
    let causes = std::iter::successors(Some(error as &dyn std::error::Error), |it| it.source());
    let mut kinds = causes.filter_map(|it| Some(it.downcast_ref::<std::io::Error>()?.kind()));
    kinds.any(|kind| matches!(kind, ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
        || error.to_string().contains("507 Insufficient Storage")
}

impl Store for Objects {
    fn get(&self, name: &str) -> Result<Option<Bytes>> {
        let found = self.wait(0, async { if_present(self.store.get(&name.into()).await) })?;
        found.map(|object| self.wait(object.meta.size, object.bytes())).transpose()
    }

    fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.wait(bytes.len() as u64, self.store.put(&name.into(), bytes.into())).map(drop)
    }

    fn create(&self, name: &str, bytes: Bytes) -> Result<bool> {
        let name = Path::from(name);
        self.wait(bytes.len() as u64, async {
            match self.store.put_opts(&name, bytes.into(), PutMode::Create.into()).await {
                // The library also gives this error for a conflict, after which there may be no such object.
                Err(error @ object_store::Error::AlreadyExists { .. }) => {
                    if_present(self.store.head(&name).await)?.map(|_| false).ok_or(error)
                }
                other => other.map(|_| true),
            }
        })
    }

    fn list(&self, folder: &str) -> Result<Vec<String>> {
        let listing = self.list_folder(folder)?;
        let paths = listing.objects.into_iter().map(|object| object.location).chain(listing.common_prefixes);
        let mut names: Vec<String> = paths.map(Into::into).collect();
        names.sort_unstable();
        Ok(names)
    }

    fn versions(&self, folder: &str) -> Result<BTreeMap<String, String>> {
        // A file may rot and keep its size and time, so its tag says nothing.
        if let Kind::Folder(_) = self.kind {
            return Ok(BTreeMap::new());
        }
        let objects = self.list_folder(folder)?.objects;
        Ok(objects.into_iter().filter_map(|it| Some((it.location.into(), it.e_tag?))).collect())
    }

    fn delete(&self, names: Vec<String>) -> Result<()> {
        let mut deleted =
            self.store.delete_stream(stream::iter(names).map(|name| Ok(Path::from(name))).boxed());
        while self.wait(0, async { deleted.next().await.map(if_present).transpose() })?.is_some() {}
        Ok(())
    }

    fn delete_folder(&self, folder: &str) -> Result<usize> {
        let names = self.list(folder)?;
        let count = names.len();
        self.delete(names)?;
        // The library writes a file under a name that it never lists, and a killed writer leaves that behind.
        if let Kind::Folder(root) = &self.kind
            && let Err(error) = std::fs::remove_dir_all(root.join(folder))
            && !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
        {
            return Err(Error::Store(format!("cannot delete `{folder}`: {error}")));
        }
        Ok(count)
    }

    fn parallelism(&self) -> usize {
        READERS
    }
}

#[cfg(test)]
mod tests;
