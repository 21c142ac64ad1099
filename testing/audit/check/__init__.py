"""Holds a record against the promises in README.md. It reads only the record."""
