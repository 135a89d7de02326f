<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>gavel</groupId>
    <artifactId>gavel</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>catalogue</artifactId>
  <description>Reads a house's spreadsheets</description>
</project>
