//! A backup's store in a folder or in S3, by the `object_store` crate.

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use std::collections::BTreeMap;
use std::fs::Permissions;
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::sync::{Arc, LazyLock};
use tokio::runtime::{Builder, Runtime};
use zonedb_backup::{Error, Result, Store};

/// How many objects are read and decoded at once.
const READERS: usize = 16;
/// A request is tried only a few times, so that operators soon hear of a store that is down.
const RETRIES: usize = 3;

/// The store's sockets have threads of their own, so that any thread can wait for them.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread().worker_threads(2).enable_all().build().expect("a runtime can be started")
});

struct Objects {
    store: Box<dyn ObjectStore>,
    /// A file may rot and keep its size and time, so its tag says nothing.
    is_folder: bool,
}

/// Opens the store at a folder or an `s3://` URL. It makes no request yet. A folder must exist unless `may_create`.
pub fn open(location: &str, may_create: bool) -> anyhow::Result<Arc<dyn Store>> {
    let objects: Box<dyn ObjectStore> = match location.split_once("://") {
        Some(("s3", rest)) => {
            let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
            _ = Arc::unwrap_or_clone(zonedb_server::sockets::crypto_provider()).install_default();
            let retry = RetryConfig { max_retries: RETRIES, ..RetryConfig::default() };
            let s3 = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry).build();
            Box::new(PrefixStore::new(s3.with_context(|| format!("cannot use {location}"))?, prefix))
        }
        Some((scheme, _)) => bail!("{scheme}:// is not supported: give a folder, or s3://BUCKET/PREFIX"),
        None => {
            // The library gives its files and folders the modes that this allows.
            nix::sys::stat::umask(nix::sys::stat::Mode::S_IRWXG | nix::sys::stat::Mode::S_IRWXO);
            if may_create {
                std::fs::create_dir_all(location)
                    .with_context(|| format!("cannot make the folder {location}"))?;
            }
            ensure!(std::path::Path::new(location).is_dir(), "there is no folder {location}");
            Box::new(
                LocalFileSystem::new_with_prefix(location)?.with_fsync(true).with_automatic_cleanup(true),
            )
        }
    };
    Ok(Arc::new(Objects { store: objects, is_folder: !location.contains("://") }))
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

fn wait<T>(request: impl Future<Output = object_store::Result<T>>) -> Result<T> {
    RUNTIME.block_on(request).map_err(|error| match error {
        object_store::Error::NotImplemented { .. } => {
            Error::Unusable(format!("the store cannot hold a backup: {error}"))
        }
        _ if has_no_room(&error) => Error::full(&error.to_string()),
        _ => Error::Store(error.to_string()),
    })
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
        wait(async {
            match self.store.get(&name.into()).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                found => found?.bytes().await.map(Some),
            }
        })
    }

    fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        wait(self.store.put(&name.into(), bytes.into())).map(drop)
    }

    fn create(&self, name: &str, bytes: Bytes) -> Result<bool> {
        wait(async {
            match self.store.put_opts(&name.into(), bytes.into(), PutMode::Create.into()).await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
                other => other.map(|_| true),
            }
        })
    }

    fn list(&self, folder: &str) -> Result<Vec<String>> {
        let listing = wait(self.store.list_with_delimiter(Some(&folder.into())))?;
        let paths = listing.objects.into_iter().map(|object| object.location).chain(listing.common_prefixes);
        let mut names: Vec<String> = paths.map(Into::into).collect();
        names.sort_unstable();
        Ok(names)
    }

    fn versions(&self, folder: &str) -> Result<BTreeMap<String, String>> {
        if self.is_folder {
            return Ok(BTreeMap::new());
        }
        let objects = wait(self.store.list_with_delimiter(Some(&folder.into())))?.objects;
        Ok(objects.into_iter().filter_map(|it| Some((it.location.into(), it.e_tag?))).collect())
    }

    fn delete(&self, names: Vec<String>) -> Result<()> {
        wait(async {
            let mut deleted =
                self.store.delete_stream(stream::iter(names).map(|name| Ok(Path::from(name))).boxed());
            while let Some(result) = deleted.next().await {
                match result {
                    Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                    Err(error) => return Err(error),
                }
            }
            Ok(())
        })
    }

    fn parallelism(&self) -> usize {
        READERS
    }
}
