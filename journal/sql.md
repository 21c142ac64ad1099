# SQL
