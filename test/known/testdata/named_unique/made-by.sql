-- The directory store is what `holdfast db` of commit 3599dc4 made of this statement.
create table items (code int constraint one_per_code unique);
