-- Returns the locale of the database, with the columns of properties.sql. daticulocale is the name of datlocale before version 17.
-- The conversion of the sample tells the rules of ASCII, of Turkish and of full Unicode case mapping from the simple ones.
SELECT 'the database', 'collation', CASE
        WHEN datlocprovider = 'i' THEN concat_ws(' ', 'ICU', stored ->> 'datlocale', stored ->> 'daticulocale', stored ->> 'daticurules')
        WHEN datlocprovider = 'b' OR datcollate ~ '^(C|POSIX)($|\.)' THEN 'C' ELSE replace(lower(datcollate), '-', '') END
    || CASE upper('éiß') WHEN 'ÉIß' THEN '' ELSE ' with upper(''éiß'') = ' || quote_literal(upper('éiß')) END, 'always', ''
FROM pg_database, to_jsonb(pg_database) AS stored WHERE datname = current_database()
