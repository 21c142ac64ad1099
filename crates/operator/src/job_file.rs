//! Knowing a job by its file, once a publish has changed how that file's rows are encoded.

use ring::digest::{Context, SHA256};
use std::io::{self, Read};
use std::sync::{Arc, Mutex, MutexGuard};

/// The file that a load's rows are read from.
#[derive(Clone)]
pub struct JobFile {
    hash: Arc<Mutex<Context>>,
    decisions: Arc<Mutex<Vec<u8>>>,
    /// The migrations without which the operator says that its rows fit the running game.
    pub(crate) ignored_migrations: Vec<String>,
}

impl JobFile {
    /// One of which nothing has been read yet. With another `dialect`, the same bytes count as another file.
    pub fn new(dialect: &str, ignored_migrations: Vec<String>) -> Self {
        let mut hash = Context::new(&SHA256);
        hash.update(format!("{dialect}\0").as_bytes());
        Self { hash: Arc::new(Mutex::new(hash)), decisions: Arc::default(), ignored_migrations }
    }

    /// The rows must be read through this.
    pub fn reader<R: Read>(&self, input: R) -> impl Read + use<R> {
        Hashing(self.clone(), input)
    }

    /// Notes what the game has decided about its cells, once all is read. With other decisions, it counts as another file.
    pub fn note_reading(&self, decisions: &[u8]) {
        lock(&self.decisions).extend(decisions);
    }

    /// The hash of the dialect and all that has been read.
    pub(crate) fn hash_of_text(&self) -> MutexGuard<'_, Context> {
        lock(&self.hash)
    }

    /// The same with the decisions. Those name columns by their ids, so it does not outlast a move.
    pub(crate) fn hash(&self) -> Context {
        let mut hash = self.hash_of_text().clone();
        hash.update(&lock(&self.decisions));
        hash
    }
}

fn lock<T>(value: &Mutex<T>) -> MutexGuard<'_, T> {
    value.lock().expect("no holder of this lock panics")
}

struct Hashing<R>(JobFile, R);

impl<R: Read> Read for Hashing<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.1.read(buffer).inspect(|count| self.0.hash_of_text().update(&buffer[..*count]))
    }
}
