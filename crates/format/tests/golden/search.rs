//! Finds values that show the variants and fields of a type, by mutating the encodings of those that are known.

use crate::{Reader, Sample};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::collections::BTreeSet;

const TRIES: usize = 1_000_000;
/// How many bytes follow a mutation, for the fields that it may have brought in.
const TAIL_BYTES: usize = 64;

/// Adds each value found whose meaning has a name that no earlier one has.
pub fn extend(samples: &mut Vec<Sample>, read: Reader) {
    let mut seen: BTreeSet<String> = samples.iter().flat_map(names).map(String::from).collect();
    let mut random = SmallRng::seed_from_u64(0);
    for _ in 0..TRIES {
        let mut bytes = samples.choose(&mut random).map_or(Vec::new(), |it| it.bytes.clone());
        let at = random.random_range(0..=bytes.len());
        let end = if random.random() { bytes.len() } else { bytes.len().min(at + random.random_range(1..4)) };
        let (tag, added) =
            (random.random_range(0..64) >> random.random_range(0..4), random.random_range(0..12));
        // Small numbers are valid as tags, flags and lengths, and unequal ones tell neighbouring fields apart.
        let mut small = std::iter::repeat_with(|| *[0, 0, 0, 0, 1, 1, 1, 2, 3].choose(&mut random).unwrap());
        bytes.splice(at..end, [tag].into_iter().chain(small.by_ref().take(added)));
        bytes.extend(small.take(TAIL_BYTES));
        if let Some(found) = read(&bytes)
            && names(&found).any(|name| !seen.contains(name))
            && read(&found.bytes).is_some_and(|it| (&it.bytes, &it.meaning) == (&found.bytes, &found.meaning))
        {
            seen.extend(names(&found).map(String::from));
            samples.push(found);
        }
    }
}

/// The identifiers in a meaning, outside its strings.
fn names(sample: &Sample) -> impl Iterator<Item = &str> {
    let words =
        sample.meaning.split('"').step_by(2).flat_map(|part| part.split(|it: char| !it.is_alphanumeric()));
    words.filter(|word| word.len() > 1 && word.chars().all(char::is_alphabetic))
}
