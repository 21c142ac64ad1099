//! The cluster's map, and the plans that change it.
